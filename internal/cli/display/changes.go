package display

import (
	"fmt"
	"io"

	"github.com/corvane/certkv/client"
)

// WriteChanges writes one line per change, or page as one line of JSON.
func WriteChanges(output io.Writer, page *client.ChangePage, isJSON bool) (err error) {
	var text []byte
	if isJSON {
		if text, err = EncodeJSON(page, ""); err != nil {
			return err
		}
	} else {
		for _, change := range page.Changes {
			action := "put"
			if change.IsDeleted {
				action = "delete"
			}
			text = fmt.Appendf(text, "%-6s  %12d  %s\n", action, change.Version, Quote(change.Key))
		}
	}
	_, err = output.Write(text)
	return err
}
