package httpserver

// GetBodySizes returns how much of the request's body has been read, and the size of the response's body.
func (e *Exchange) GetBodySizes() (requestBytes, responseBytes int) {
	switch {
	case e.IsHead():
	case e.isBodySeparate():
		responseBytes = max(e.Response.Header.ContentLength(), 0)
	default:
		responseBytes = len(e.Response.Body())
	}
	return e.body.byteCount, responseBytes
}
