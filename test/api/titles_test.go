package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNamespaceTitlesCanChange(t *testing.T) {
	type described struct{ ID, Title string }
	callNamespaces := func(expected int, method, path, title string) described {
		content := `{"title": "` + title + `"}`
		if method == "GET" {
			content = ""
		}
		request := newRequest(t, description.AdminToken, method, namespacesPath+path, content)
		return decodeJSON[struct{ Result described }](t, requireStatus(t, expected, request)).Result
	}
	for _, title := range []string{"Shop Cache", "Кэш", "valid-name"} {
		created := callNamespaces(200, "POST", "", title)
		path := "/" + created.ID
		require.Equal(t, title == "valid-name", created.ID == title)
		require.Equal(t, described{created.ID, title}, callNamespaces(200, "GET", path, ""))
		callNamespaces(400, "POST", "", title)
		callNamespaces(200, "PUT", path, title+" 2")
		require.Equal(t, described{created.ID, title + " 2"}, callNamespaces(200, "GET", path, ""))
		require.NotEqual(t, created.ID, callNamespaces(200, "POST", "", title).ID)
		for _, refused := range []string{title, "", `a\nb`} {
			callNamespaces(400, "PUT", path, refused)
		}
	}
}
