package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"cleave/internal/base/config"
)

var errMismatch = errors.New("the cluster files disagree")

// client calls supervisors.
type client struct{ transport *http.Transport }

func newClient(c *config.Cluster) *client {
	// A dial outlives its request, and one that is sending its SYN again would be slow to see a partition end.
	dialer := &net.Dialer{Timeout: askLimit}
	return &client{&http.Transport{TLSClientConfig: c.TLS(), DialContext: dialer.DialContext, TLSHandshakeTimeout: 5 * askLimit}}
}

func (c *client) close() { c.transport.CloseIdleConnections() }

func (c *client) call(ctx context.Context, method string, n config.Node, path string) ([]byte, error) {
	body, err := c.open(ctx, method, n, path)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func (c *client) open(ctx context.Context, method string, n config.Node, path string) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, method, "https://"+n.Addr+path, nil)
	if err != nil {
		return nil, err
	}
	resp, err := c.transport.RoundTrip(req)
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", n.Name, err)
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return nil, cmp.Or(err, fmt.Errorf("node %s: %s", n.Name, bytes.TrimSpace(body)))
}

// stream gets an answer of any length, and fails if the node falls silent.
func (c *client) stream(ctx context.Context, n config.Node, path string, silence time.Duration) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancel(ctx)
	watch := time.AfterFunc(silence, cancel)
	defer watch.Stop()
	body, err := c.open(ctx, http.MethodGet, n, path)
	return watched{body, watch, silence}, err
}

type watched struct {
	io.ReadCloser
	watch   *time.Timer
	silence time.Duration
}

func (w watched) Read(into []byte) (int, error) {
	w.watch.Reset(w.silence)
	defer w.watch.Stop()
	return w.ReadCloser.Read(into)
}

// status asks a node of a store for its report.
func (c *client) status(ctx context.Context, sc config.Store, index int) (*peerReport, error) {
	return c.statusAt(ctx, sc, index, statusPath+"?"+onlooker)
}

func (c *client) statusAt(ctx context.Context, sc config.Store, index int, path string) (*peerReport, error) {
	n := sc.Nodes[index]
	body, err := c.call(ctx, http.MethodGet, n, path)
	if err != nil {
		return nil, err
	}
	var r peerReport
	if err := json.Unmarshal(body, &r); err != nil {
		return nil, fmt.Errorf("node %s: %w", n.Name, err)
	}
	if r.Name != n.Name || !slices.Equal(r.Members, members(sc)) {
		return nil, fmt.Errorf("%w: at %s is %s of %v, not %s of %v", errMismatch, n.Addr, r.Name, r.Members, n.Name, members(sc))
	}
	return &r, nil
}

// Status asks a node's supervisor for its report.
func Status(ctx context.Context, c *config.Cluster, n config.Node) (*Report, error) {
	r, err := askOnce(ctx, c, n)
	if err != nil {
		return nil, err
	}
	return &r.Report, nil
}

// ErrOtherFile is about a node of a released store.
var ErrOtherFile = errors.New("still runs by its old cluster's file; restart it with this one")

// Secrets asks a node for the fingerprint of its secrets.
func Secrets(ctx context.Context, c *config.Cluster, n config.Node) (string, error) {
	r, err := askOnce(ctx, c, n)
	if err != nil {
		return "", err
	}
	if r.Released != c.HasOnlyStores() {
		return "", fmt.Errorf("%s %w", n.Name, ErrOtherFile)
	}
	return r.Secrets, nil
}

func askOnce(ctx context.Context, c *config.Cluster, n config.Node) (*peerReport, error) {
	sc, index, err := Find(c, n.Name)
	if err != nil {
		return nil, err
	}
	client := newClient(c)
	defer client.close()
	return client.status(ctx, sc, index)
}

// Ready returns why a node is not a primary or a standby with a vote, or nil.
func Ready(ctx context.Context, c *config.Cluster, name string) error {
	r, err := Status(ctx, c, config.Node{Name: name})
	switch {
	case err != nil:
		return err
	case r.Detail != "":
		return errors.New(r.Detail)
	case r.Role == Joining || !r.Voting:
		return errors.New("the node is catching up")
	}
	return nil
}
