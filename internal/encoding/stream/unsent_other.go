//go:build !linux

package stream

import "net"

func limitUnsentBytes(net.Conn) {}
