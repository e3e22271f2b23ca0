package control

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"cleave/internal/base/sleep"
)

// Errors of a Table.
var (
	ErrNotFound = errors.New("no such record")
	ErrConflict = errors.New("the record has changed since it was read")
)

// Table is a set of JSON records of one type.
type Table[T any] struct {
	client *Client
	prefix string
	format int
}

// Record is a value with the revision that Swap compares.
type Record[T any] struct {
	Key      string
	Value    T
	Revision int64
}

// envelope is the stored form of a record.
type envelope struct {
	Format int             `json:"format"`
	Write  string          `json:"write"` // random, so that a repeated request can recognise its own effect
	Value  json.RawMessage `json:"value"`
}

// NewTable names a table. Format is the version of T's JSON; a record of another format is an error to read.
func NewTable[T any](client *Client, name string, format int) Table[T] {
	return Table[T]{client, root + name + "/", format}
}

// Get reads one record, or returns ErrNotFound.
func (t Table[T]) Get(ctx context.Context, key string) (Record[T], error) {
	resp, err := t.client.get(ctx, t.prefix+key)
	if err != nil {
		return Record[T]{}, err
	}
	if len(resp.Kvs) == 0 {
		return Record[T]{Key: key}, fmt.Errorf("%s%s: %w", t.prefix, key, ErrNotFound)
	}
	return t.decode(resp.Kvs[0])
}

// Glance reads a record from the first member that answers, and needs no majority. It returns the zero value if that has none. That is only fit to be shown.
func (t Table[T]) Glance(ctx context.Context, key string) (value T) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan *clientv3.GetResponse, len(t.client.members))
	for _, member := range t.client.members {
		go func() {
			resp, _ := member.Get(ctx, t.prefix+key, clientv3.WithSerializable())
			answers <- resp
		}()
	}
	for range t.client.members {
		if resp := <-answers; resp != nil {
			for _, kv := range resp.Kvs {
				r, _ := t.decode(kv)
				value = r.Value
			}
			break
		}
	}
	return value
}

// List reads every record, in key order. If some cannot be decoded, it returns the others with an error.
func (t Table[T]) List(ctx context.Context) ([]Record[T], error) {
	records, _, err := t.list(ctx)
	return records, err
}

func (t Table[T]) list(ctx context.Context, opts ...clientv3.OpOption) (records []Record[T], revision int64, err error) {
	resp, err := t.client.get(ctx, t.prefix, append(opts, clientv3.WithPrefix())...)
	if err != nil {
		return nil, 0, err
	}
	records = make([]Record[T], 0, len(resp.Kvs))
	for _, kv := range resp.Kvs {
		if r, unreadable := t.decode(kv); unreadable != nil {
			err = errors.Join(err, unreadable)
		} else {
			records = append(records, r)
		}
	}
	return records, resp.Header.Revision, err
}

// Put writes a record, whatever was there. An attempt that timed out at a slow member can still land after a later
// write, so use Swap or Update where the order of writes matters.
func (t Table[T]) Put(ctx context.Context, key string, value T) error {
	return t.put(ctx, key, value)
}

func (t Table[T]) put(ctx context.Context, key string, value T, opts ...clientv3.OpOption) error {
	stored, err := t.encode(value)
	if err != nil {
		return err
	}
	return t.client.do(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.Put(ctx, t.prefix+key, stored, opts...)
		return err
	})
}

// Swap writes a record if it is still at the given revision (0: absent), and returns its new revision.
// Otherwise it returns ErrConflict, or ErrUnavailable if a lost attempt of its own may be what changed the record.
func (t Table[T]) Swap(ctx context.Context, key string, revision int64, value T) (int64, error) {
	return t.swap(ctx, key, revision, value)
}

func (t Table[T]) swap(ctx context.Context, key string, revision int64, value T, opts ...clientv3.OpOption) (int64, error) {
	stored, err := t.encode(value)
	if err != nil {
		return 0, err
	}
	key = t.prefix + key
	var resp *clientv3.TxnResponse
	attempts := 0
	err = t.client.do(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		attempts++
		resp, err = etcd.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", revision)).
			Then(clientv3.OpPut(key, stored, opts...)).Else(clientv3.OpGet(key)).Commit()
		return err
	})
	switch {
	case err != nil:
		return 0, err
	case resp.Succeeded:
		return resp.Header.Revision, nil
	case attempts == 1:
		return 0, ErrConflict
	}
	if now := resp.Responses[0].GetResponseRange().Kvs; len(now) > 0 && string(now[0].Value) == stored {
		return now[0].ModRevision, nil
	}
	return 0, fmt.Errorf("%w (the outcome of a write to %s is unknown)", ErrUnavailable, key)
}

// Update applies change to a record, or to the zero value if there is none, and starts again after a conflict.
// If change returns an error, nothing is written.
func (t Table[T]) Update(ctx context.Context, key string, change func(value *T, exists bool) error) (Record[T], error) {
	for {
		r, err := t.Get(ctx, key)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return r, err
		}
		if err := change(&r.Value, r.Revision != 0); err != nil {
			return r, err
		}
		if r.Revision, err = t.Swap(ctx, key, r.Revision, r.Value); !errors.Is(err, ErrConflict) {
			return r, err
		}
	}
}

// Delete removes a record, if there is one.
func (t Table[T]) Delete(ctx context.Context, key string) error {
	key = t.prefix + key
	resp, err := t.client.get(ctx, key, clientv3.WithKeysOnly())
	if err != nil {
		return err
	}
	return t.client.do(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		// The condition keeps a late attempt from removing a record that was created afterwards.
		_, err := etcd.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(key), "<", resp.Header.Revision+1)).
			Then(clientv3.OpDelete(key)).Commit()
		return err
	})
}

// Watch sends the whole table at once and again after changes, some of which it may merge. It outlasts outages, and
// closes the channel when ctx ends. A record that cannot be decoded is logged and left out.
func (t Table[T]) Watch(ctx context.Context) <-chan []Record[T] {
	tables := make(chan []Record[T])
	go func() {
		defer close(tables)
		var sent []Record[T]
		same := func(a, b Record[T]) bool { return a.Key == b.Key && a.Revision == b.Revision }
		for log := (errorLog{what: "cannot read all of " + t.prefix}); ctx.Err() == nil; {
			records, revision, err := t.list(ctx)
			if log.note(ctx, err); records == nil {
				sleep.For(ctx, attemptTimeout)
				continue
			}
			if sent == nil || !slices.EqualFunc(records, sent, same) {
				sent = slices.Clone(records)
				select {
				case tables <- records:
				case <-ctx.Done():
				}
			}
			t.awaitChange(ctx, revision)
		}
	}()
	return tables
}

// awaitChange also returns after a short while without a change, since a paused member reports none.
func (t Table[T]) awaitChange(ctx context.Context, revision int64) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	etcd := t.client.members[t.client.preferred.Load()]
	<-etcd.Watch(ctx, t.prefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1))
}

func (t Table[T]) encode(value T) (string, error) {
	raw, err := json.Marshal(value)
	if err != nil {
		return "", err
	}
	stored, err := json.Marshal(envelope{t.format, rand.Text(), raw})
	return string(stored), err
}

func (t Table[T]) decode(kv *mvccpb.KeyValue) (Record[T], error) {
	r := Record[T]{Key: strings.TrimPrefix(string(kv.Key), t.prefix), Revision: kv.ModRevision}
	var e envelope
	if err := json.Unmarshal(kv.Value, &e); err != nil {
		return r, fmt.Errorf("%s: %w", kv.Key, err)
	}
	if e.Format != t.format {
		return r, fmt.Errorf("%s has format %d and this cleave reads format %d; use the cleave that wrote it", kv.Key, e.Format, t.format)
	}
	if err := json.Unmarshal(e.Value, &r.Value); err != nil {
		return r, fmt.Errorf("%s: %w", kv.Key, err)
	}
	return r, nil
}

func values[T any](records []Record[T]) []T {
	all := make([]T, len(records))
	for i, r := range records {
		all[i] = r.Value
	}
	return all
}
