package control

import (
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// AuditEntry is one operator action.
type AuditEntry struct {
	ID      string    `json:"id"` // random
	Time    time.Time `json:"time"`
	Actor   string    `json:"actor"`
	Action  string    `json:"action"`
	Outcome string    `json:"outcome"`
}

func (c *Client) audit() Table[AuditEntry] { return NewTable[AuditEntry](c, "audit", 1) }

// Audit appends an entry, unless one with its ID is there. The log is ordered by arrival, not by time.
func (c *Client) Audit(ctx context.Context, e AuditEntry) error {
	e.Actor, e.Action, e.Outcome = Abridge(e.Actor), Abridge(e.Action), Abridge(e.Outcome)
	if _, err := c.audit().Swap(ctx, e.ID, 0, e); !errors.Is(err, ErrConflict) {
		return err
	}
	return nil
}

// AuditLog returns the last entries, oldest first. A limit of 0 returns all.
func (c *Client) AuditLog(ctx context.Context, limit int64) ([]AuditEntry, error) {
	records, _, err := c.audit().list(ctx, clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortDescend), clientv3.WithLimit(limit))
	slices.Reverse(records)
	return values(records), err
}
