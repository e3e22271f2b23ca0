package txn

import (
	"context"
	"encoding/json"
	"errors"

	"cleave/internal/base/rpc"
)

// A ceiling holds for a run of the server, whoever has learnt it. And any replicated write that begins after a draw keeps it.
// So many routers leave those writes to a coordinator, which makes one for all. If it does not answer soon, each makes its own.

const (
	drawsMethod   = "draws/1"
	drawsPatience = ceilingTimeout / 4
)

var errDrawsNotKept = errors.New("the draws could not be kept")

type drawsRequest struct {
	Store     string
	Run       int64
	Sequences []string
	Awaited   bool // it needs a write, and not only the latest ceilings
}

// ShareDraws has a router ask a coordinator from now on.
func (c *Cluster) ShareDraws(coordinators *rpc.Client) { c.keeper.Store(coordinators) }

// askCoordinator returns a ceiling for each sequence, or nil.
func (c *ceilings) askCoordinator(ctx context.Context, r drawsRequest) (are []string) {
	coordinators := c.shared.Load()
	if coordinators == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, drawsPatience)
	defer cancel()
	request, _ := json.Marshal(r) //nolint:errchkjson // nothing in it can fail
	reply, err := coordinators.Call(ctx, c.at.Index, drawsMethod, request)
	if err != nil || json.Unmarshal(reply, &are) != nil || len(are) != len(r.Sequences) {
		return nil
	}
	return are
}

// ServeDraws has a coordinator answer those routers.
func (c *Cluster) ServeDraws(server *rpc.Server) {
	server.Handle(drawsMethod, func(_ context.Context, request []byte) ([]byte, error) {
		var r drawsRequest
		if err := json.Unmarshal(request, &r); err != nil {
			return nil, err
		}
		at, err := c.stores.Get(r.Store)
		if err != nil {
			return nil, err
		}
		of, bounded := c.ceilings.Of(at), !r.Awaited
		for _, name := range r.Sequences {
			bounded = bounded && of.known(r.Run, name).isBound()
		}
		if !at.Want().Valid() || !c.KeepDraws(at, r.Run, r.Sequences, bounded) {
			return nil, errDrawsNotKept
		}
		are := make([]string, len(r.Sequences))
		for i, name := range r.Sequences {
			are[i] = of.known(r.Run, name).numbers
		}
		return json.Marshal(are)
	})
}
