package serve

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"cleave/internal/base/config"
	"cleave/internal/control"
)

var clients sync.Map // secret.Ring -> *http.Client, with no proxy

// Get fetches a page from a member's HTTP address, as one of the cluster.
func Get(ctx context.Context, c *config.Cluster, m config.Member, path string) ([]byte, error) {
	if m.HTTP == "" {
		return nil, errors.New("it has no http address in the cluster file")
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+m.HTTP+path, nil)
	if err != nil {
		return nil, err
	}
	client, ok := clients.Load(c.Secrets())
	if !ok {
		client, _ = clients.LoadOrStore(c.Secrets(), &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS()}})
	}
	resp, err := client.(*http.Client).Do(req) //nolint:forcetypeassert // the map holds nothing else
	if err != nil {
		return nil, errors.Unwrap(err) // without the URL
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, 16<<20))
	if err == nil && resp.StatusCode != http.StatusOK {
		err = errors.New(strings.TrimSpace(string(body)))
	}
	return body, err
}

// HotRowsPage is where a router serves its most contended rows, as a JSON object of counts.
const HotRowsPage = "/hot-rows"

// AskRouters reads a page of every router that answers, by its name.
func AskRouters(ctx context.Context, c *config.Cluster, page string) map[string][]byte {
	var mu sync.Mutex
	var asking sync.WaitGroup
	pages := map[string][]byte{}
	for _, m := range c.Members() {
		if m.Role != config.RoleRouter {
			continue
		}
		asking.Go(func() {
			if body, err := Get(ctx, c, m, page); err == nil {
				mu.Lock()
				defer mu.Unlock()
				pages[m.Name] = body
			}
		})
	}
	asking.Wait()
	return pages
}

// CheckReady returns why a member is not ready, or nil.
func CheckReady(ctx context.Context, c *config.Cluster, m config.Member) error {
	_, err := Get(ctx, c, m, "/readyz")
	return err
}

// Identify asks a member which process it is.
func Identify(ctx context.Context, c *config.Cluster, m config.Member) (control.Process, error) {
	var p control.Process
	body, err := Get(ctx, c, m, "/healthz")
	if err == nil {
		err = json.Unmarshal(body, &p)
	}
	if err == nil && p.Name != m.Name {
		return control.Process{}, fmt.Errorf("%s answers at its address", p.Name)
	}
	return p, err
}
