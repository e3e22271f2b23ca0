package config

import (
	"errors"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// urlParts finds the hosts in a URL, which net/url cannot read if they are a list, or a socket's directory.
var urlParts = regexp.MustCompile(`(?s)^(postgres(?:ql)?://(?:[^/?]*@)?)([^/?]*)(.*)$`)

var (
	errURL    = errors.New("must look like postgres://USER@HOST:PORT/DATABASE, with special characters percent-encoded")
	errSocket = errors.New("names a Unix socket, and cleave's processes reach a store over TCP; give its host, such as 127.0.0.1")
)

// ParseURL reads a store's URL. Its errors never quote that, since it may hold a password.
func ParseURL(text string) (*url.URL, error) {
	parts := urlParts.FindStringSubmatch(text)
	if parts == nil {
		return nil, errURL
	}
	u, err := url.Parse(parts[1] + "host" + parts[3])
	if err == nil {
		u.Host, err = url.PathUnescape(parts[2])
	}
	if err != nil {
		return nil, errURL
	}
	if slices.ContainsFunc(strings.Split(u.Host+","+u.Query().Get("host"), ","), IsSocket) {
		return nil, errSocket
	}
	return u, nil
}

// IsSocket says whether a host's name is the place of a Unix socket.
func IsSocket(host string) bool { return strings.HasPrefix(host, "/") || strings.HasPrefix(host, "@") }

// WithoutPassword returns an external store's URL in a form that may be shown.
func WithoutPassword(external string) string {
	u, err := ParseURL(external)
	if err != nil {
		return ""
	}
	query := u.Query()
	query.Del("password")
	query.Del("sslpassword")
	u.User, u.RawQuery = url.User(u.User.Username()), strings.ReplaceAll(query.Encode(), "+", "%20")
	return u.String()
}
