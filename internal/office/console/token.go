package console

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"unicode"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
)

// TokenFile is in the office's data folder. It is plain text, since people read it and may replace it.
const TokenFile = "console-token"

// Token returns the token that the office was given. Without one, it returns the token in the data folder, which it
// makes if there is none. A deployed console needs one even on loopback, where a proxy could pass anybody in.
//
// If that file is of no use, it returns a token that nobody knows. To stop the office would stop the service too.
func Token(self *node.Self, given string) (string, error) {
	if given != "" {
		return tidyToken(given)
	}
	path := filepath.Join(self.Dir, TokenFile)
	token, err := config.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		token = rand.Text()
		err = node.System{}.ReplaceFile(path, []byte(token+"\n"))
	}
	if err == nil {
		token, err = tidyToken(token)
	}
	if err != nil {
		self.Log.Error("nobody can sign in to the console: set TAPSEAL_CONSOLE_TOKEN, or mend or remove this file, "+
			"and restart the office", "file", path, "error", err)
		return rand.Text(), nil
	}
	self.Log.Info("to sign in to the console, use the token in this file", "file", path)
	return token, nil
}

// ProxyToken checks the token of an authenticating proxy, which may be empty, against the console's own.
func ProxyToken(given, token string) (string, error) {
	if given == "" {
		return "", nil
	}
	given, err := tidyToken(given)
	if err == nil && given == token {
		err = errors.New("the proxy's token must differ from the console's, or anybody who has that could pass for the proxy")
	}
	return given, err
}

// tidyToken drops what an editor or a pipe leaves around a token, and checks the rest.
func tidyToken(token string) (string, error) {
	token = strings.TrimFunc(token, func(r rune) bool { return unicode.IsSpace(r) || r == '\uFEFF' })
	if len(token) < shortestToken || strings.ContainsFunc(token, unicode.IsControl) {
		return "", fmt.Errorf("the console's token could be guessed: use at least %d random characters, on one line",
			shortestToken)
	}
	return token, nil
}
