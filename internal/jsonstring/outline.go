package jsonstring

import (
	"bytes"
	"crypto/rand"
)

// MinLargeBytes is the length from which NewOutline removes the content of a string.
const MinLargeBytes = 2 << 10

// Outline is JSON text without the contents of its large strings, so that a general parser reads only the rest.
// The original text is valid if the outline is, and if each content is taken and found to be valid.
type Outline struct {
	// Text has a random placeholder, which no input can contain, as the content of each large string.
	Text     []byte
	contents map[string][]byte
}

// NewOutline refers to text, which need not be valid.
func NewOutline(text []byte) *Outline {
	outline, copiedBytes := &Outline{}, 0
	for offset := 0; len(text)-offset > MinLargeBytes; {
		start := offset + bytes.IndexByte(text[offset:], '"') + 1
		if start == offset {
			break
		}
		end := start + FindEnd(text[start:])
		if end < start {
			break
		}
		if offset = end + 1; end-start >= MinLargeBytes {
			outline.Text, copiedBytes = append(append(outline.Text, text[copiedBytes:start]...), outline.addContent(text[start:end])...), end
		}
	}
	if copiedBytes == 0 {
		return &Outline{Text: text}
	}
	outline.Text = append(outline.Text, text[copiedBytes:]...)
	return outline
}

func (o *Outline) addContent(content []byte) (placeholder string) {
	if o.contents == nil {
		o.contents = map[string][]byte{}
	}
	placeholder = rand.Text()
	o.contents[placeholder] = content
	return placeholder
}

// TakeContent returns the unchecked content that a string of Text stands for, or nil if it is no placeholder.
func (o *Outline) TakeContent(placeholder []byte) []byte {
	content := o.contents[string(placeholder)]
	if content != nil {
		delete(o.contents, string(placeholder))
	}
	return content
}

// CountContents returns the number of contents that have not been taken.
func (o *Outline) CountContents() int { return len(o.contents) }
