package rpc

import (
	"bytes"
	"time"
)

// Transport replaces the connections of a client in a simulation.
type Transport interface {
	// StartCall has the contract of Method.Start. done gets the encoded response.
	StartCall(target Target, request Encodable, attachment []byte, timeout time.Duration,
		done func(response, attachment []byte, err error))
}

// NewClientWithTransport returns a client for Method.Start and Method.StartDownload only.
func NewClientWithTransport(transport Transport) *Client { return &Client{transport: transport} }

func (c *Client) startCall(key connectionKey, methodID uint8, request Encodable, attachments [][]byte,
	timeout time.Duration, done func([]byte, *AttachmentReader, error),
) {
	if c.transport == nil {
		c.getConnection(key.Target, key.lane).startCall(methodID, request, attachments, timeout, done)
		return
	}
	c.transport.StartCall(key.Target, request, bytes.Join(attachments, nil), timeout, func(response, attachment []byte, err error) {
		done(response, &AttachmentReader{source: bytes.NewReader(attachment), remainingBytes: len(attachment)}, err)
	})
}
