// Package store has the layout of an index group's Pebble database: the keys of its records, the encoding of
// heads, and the helpers that scan, write and cache them. README.md describes the records.
package store
