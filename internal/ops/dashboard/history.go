package dashboard

import (
	"context"
	"slices"
	"sync"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/serve"
)

const (
	sampleEvery = 2 * time.Second
	keepSamples = 150
)

// history is the last few minutes of the cluster's traffic, in memory.
type history struct {
	mu      sync.Mutex
	samples []sample
}

func (h *history) all() []sample {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.samples)
}

func (h *history) add(s sample) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.samples = append(h.samples[max(0, len(h.samples)+1-keepSamples):], s)
}

func (h *history) record(ctx context.Context, c *config.Cluster) {
	members := slices.DeleteFunc(c.Members(), config.Member.HoldsData)
	last := make([]reading, len(members))
	ticker := time.NewTicker(sampleEvery)
	defer ticker.Stop()
	for {
		var total change
		for i, now := range scrape(ctx, c, members) {
			if now.values != nil {
				total.add(last[i], now)
				last[i] = now
			}
		}
		s := total.sample(time.Now())
		s.Keys = hottestKeys(ctx, c)
		h.add(s)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// scrape leaves the reading of a member that does not answer empty.
func scrape(ctx context.Context, c *config.Cluster, members []config.Member) []reading {
	ctx, cancel := context.WithTimeout(ctx, sampleEvery/2)
	defer cancel()
	readings := make([]reading, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() {
			if page, err := serve.Get(ctx, c, m, metricsPage); err == nil {
				readings[i] = parseReading(page, time.Now())
			}
		})
	}
	asking.Wait()
	return readings
}
