// Package backup tests backup and restore between clusters of real processes.
package backup
