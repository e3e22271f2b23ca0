// Package traffic counts the statements and transactions that a split could cut in two, by shape and without their
// values, and keeps the counts in the first store. It does the same for the ways in which statements get hot rows, and
// says what would lift each.
package traffic

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// Keep is how long a pattern is remembered after it was last seen. It is long enough to cover a weekly job.
const Keep = 8 * 24 * time.Hour

// Pattern is a shape of statement or of transaction, from one application.
type Pattern struct {
	Application string   `json:"application"`
	Shape       string   `json:"shape,omitempty"`    // empty for a transaction
	Specimen    string   `json:"specimen,omitempty"` // if the shape does not give the statement back
	Path        []string `json:"path,omitempty"`     // the statement's search_path
	Reads       []string `json:"reads,omitempty"`
	Writes      []string `json:"writes,omitempty"`    // and tables that it locks
	Notifying   []string `json:"notifying,omitempty"` // those of them used by statements that also send NOTIFY
	Hidden      []string `json:"hidden,omitempty"`    // what only its dynamic SQL has used; such a pattern counts only the runs that were observed
	Keys        []string `json:"keys,omitempty"`      // the foreign keys of a statement that may commit, by KeyName
	Hindrance   string   `json:"hindrance,omitempty"` // what would have kept a router from running the statement's stored code; it has no tables then

	Serializable bool `json:"serializable,omitempty"`
	Repeatable   bool `json:"repeatable,omitempty"` // the transaction is REPEATABLE READ
	Temporary    bool `json:"temporary,omitempty"`  // the transaction uses temporary objects
	Permanent    bool `json:"permanent,omitempty"`  // the statement names tables that the catalog lacked, and no temporary one
	AsksID       bool `json:"asks_id,omitempty"`    // the transaction takes its id, or some such number, from the first store
	Defines      bool `json:"defines,omitempty"`    // the statement defines a temporary relation by permanent ones, which are its Reads
	Dropped      bool `json:"dropped,omitempty"`    // stands for all that a full router could not record

	Hot *Hot `json:"hot,omitempty"` // with Shape, and with the Writes of its transaction
}

// Text is a statement like those that were seen.
func (p Pattern) Text() string { return cmp.Or(p.Specimen, strings.ReplaceAll(p.Shape, "?", "'0'")) }

// KeyName tells a foreign key from all others.
func KeyName(k *catalog.ForeignKey) string { return k.Name + " of " + k.Child.Qualified }

// Seen is a pattern with its count over all routers.
type Seen struct {
	Pattern
	Count       int64
	First, Last time.Time
	HeldMS      float64 // how long a hot statement has its rows
}

// PerSecond is the average rate while the pattern was in use.
func (s Seen) PerSecond() float64 { return float64(s.Count) / max(s.Last.Sub(s.First).Seconds(), 1) }

// HasRate says whether the pattern has been in use for so long that the routers' unsaved counts hardly matter.
func (s Seen) HasRate() bool { return s.Last.Sub(s.First) >= 5*tickEvery }

// Load returns the patterns seen lately, the most frequent first, without those of hot rows, definitions and hidden tables.
func Load(ctx context.Context, stores *store.Set) ([]Seen, error) {
	return load(ctx, stores, `NOT pattern ?| '{hot,defines,hidden}'`, Keep)
}

// LoadUnusual returns the statements that have lately defined temporary relations by permanent ones, or used tables that they do not name.
func LoadUnusual(ctx context.Context, stores *store.Set) ([]Seen, error) {
	return load(ctx, stores, `pattern ?| '{defines,hidden}'`, Keep)
}

func load(ctx context.Context, stores *store.Set, condition string, within time.Duration) ([]Seen, error) {
	db, err := stores.First().Pool(ctx)
	if err != nil {
		return nil, err
	}
	rows, _ := db.Query(ctx, `SELECT pattern, count, first_seen, last_seen, held_ms FROM cleave.traffic
		WHERE `+condition+` AND last_seen > now() - $1::interval ORDER BY count DESC, id`, within)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (s Seen, err error) {
		err = row.Scan(&s.Pattern, &s.Count, &s.First, &s.Last, &s.HeldMS)
		return s, err
	})
}

// Forget drops the record of one application, or of all for an empty name.
func Forget(ctx context.Context, stores *store.Set, application string) error {
	db, err := stores.First().Pool(ctx)
	if err != nil {
		return err
	}
	_, err = db.Exec(ctx, `DELETE FROM cleave.traffic WHERE $1 IN ('', pattern ->> 'application')`, application)
	return err
}
