package workerskv

import (
	"bufio"
	"cmp"
	"io"
	"mime"
	"mime/multipart"
	"slices"
	"strings"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/writepath"
)

const (
	formType = "multipart/form-data"
	// What a form may hold besides the value: flattened metadata has a part header for every field.
	maxFormOverheadBytes = 64 << 10
	maxFormBytes         = body.MaxSize + maxFormOverheadBytes
	// The multipart reader asks for 4 KiB at a time, which would be a system call each.
	formBufferBytes = 64 << 10
)

// readForm returns the value and metadata of a multipart put. Its parts may come in any order.
func (r *request) readForm(writer *writepath.Writer, contentType string) (upload *writepath.Upload, metadata []byte, err error) {
	_, parameters, err := mime.ParseMediaType(contentType)
	if err != nil || parameters["boundary"] == "" {
		return nil, nil, apierror.Invalidf("form_invalid", "Content-Type is %.200q; expected a boundary parameter", contentType)
	}
	received, length := r.openBody()
	defer func() { err = cmp.Or(received.failure, err) }()
	stream := io.Reader(received)
	if length > maxFormBytes {
		return nil, nil, limits.ValidateValueSize(length)
	}
	if length > formBufferBytes {
		stream = bufio.NewReaderSize(stream, formBufferBytes)
	}
	// Until the value starts, only the overhead may be read: no memory is reserved yet.
	source := &io.LimitedReader{R: stream, N: maxFormOverheadBytes}
	// The reader reports a form that ends inside a part's headers as complete. The blank line ends those
	// headers, so that the part's content is found truncated.
	limiter := &lineLimiter{source: io.MultiReader(source, strings.NewReader("\r\n\r\n"))}
	form := multipart.NewReader(limiter, parameters["boundary"])
	var fields metadataFields
	for {
		part, err := limiter.readNextPart(form)
		if err == io.EOF { //nolint:errorlint // A wrapped EOF is a truncated form.
			break
		} else if err != nil {
			return nil, nil, apierror.Invalidf("form_invalid", "the multipart body cannot be read: %.200v", err.Error())
		}
		switch name, encoding := takePartHeader(part); {
		case !slices.Contains([]string{"", "7bit", "8bit", "binary"}, encoding):
			err = apierror.Invalidf("form_invalid", "form field %.100q has Content-Transfer-Encoding %.100q; expected unencoded bytes", name, encoding)
		case name == "value" && upload == nil:
			source.N = maxFormBytes
			upload, err = readValuePart(writer, part, length)
			source.N = maxFormOverheadBytes
		case strings.HasPrefix(name, metadataField):
			err = fields.read(name, part)
		default:
			err = apierror.Invalidf("form_invalid", "form field is %.100q; expected one value and optional metadata", name)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	// Bytes left after the last boundary would be taken for the connection's next request.
	if _, err := io.Copy(io.Discard, source); err != nil || source.N == 0 {
		return nil, nil, apierror.Invalidf("form_invalid", "the multipart body does not end within %d bytes after the value", maxFormOverheadBytes)
	}
	if upload == nil {
		return nil, nil, apierror.Invalidf("form_invalid", `the multipart body has no field "value"`)
	}
	metadata, err = fields.encode()
	return upload, metadata, err
}

// takePartHeader frees the header, which can take 20 times the memory of its text while the content arrives.
// Part.FormName would keep all parameters of Content-Disposition.
func takePartHeader(part *multipart.Part) (name, encoding string) {
	if disposition, parameters, _ := mime.ParseMediaType(part.Header.Get("Content-Disposition")); disposition == "form-data" {
		name = strings.Clone(parameters["name"])
	}
	encoding, part.Header = strings.ToLower(part.Header.Get("Content-Transfer-Encoding")), nil
	return name, encoding
}

func readValuePart(writer *writepath.Writer, part io.Reader, formLength int) (*writepath.Upload, error) {
	if formLength < 0 {
		return writer.ReadValue(part, formLength)
	}
	return writer.ReadBoundedValue(part, formLength)
}
