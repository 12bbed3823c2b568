package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/receipt"
)

// pinOnFirstUse returns the identity of a console's accord, for a user who has given none. As ssh does with a host's key,
// it takes the console's word only once, and only over HTTPS. A console on this machine is the user's own trial, and its
// port says nothing about which, so that is not remembered.
func pinOnFirstUse(ctx context.Context, address string) (string, error) {
	console, err := receipt.NewConsole(address, nil)
	if err != nil {
		return "", err
	}
	u, _ := url.Parse(address) // NewConsole has checked it
	local := config.IsLoopback(u.Hostname())
	if !local && u.Scheme != "https" {
		return "", fmt.Errorf("anyone on the way to %s could send another accord: "+
			"use https, or pin the accord's identity with --accord", address)
	}
	id, err := console.AccordID(ctx)
	if err != nil || local {
		return id.String(), err
	}
	settings, err := os.UserConfigDir()
	if err == nil {
		err = rememberAccord(filepath.Join(settings, "tapseal", "consoles", url.QueryEscape(u.Host)), id.String())
	}
	if err != nil {
		return "", fmt.Errorf("%w: get the identity from somebody whom you trust, and give it with --accord", err)
	}
	return id.String(), nil
}

// rememberAccord fails if a console's folder names another identity, and otherwise adds this one. The identity is the name
// of an empty folder, so a crash cannot leave a part of it.
func rememberAccord(folder, id string) error {
	known, err := os.ReadDir(folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, earlier := range known {
		if earlier.IsDir() && earlier.Name() != id {
			return fmt.Errorf("the console serves the accord %s, but served %s before (see %s)", id, earlier.Name(), folder)
		}
	}
	return os.MkdirAll(filepath.Join(folder, id), 0o700)
}
