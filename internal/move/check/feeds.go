package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// Only the log of a group's owner has its changes as they were made. A follower's has the copy, and then merged states of rows:
// an update as a delete and an insert, and nothing of a row that came and went. So logical replication follows a flip only as package feed carries it.

// The kinds of Feed.
const (
	publication  = "publication"
	slot         = "replication slot" // whose plugin is not pgoutput: it goes by no publication, and may decode every table
	subscription = "subscription"
)

// Feed is logical replication that carries changes of a group's tables out of a store, or into it.
type Feed struct {
	Kind, Name string
	Group      int
	GroupName  string
	Listed     bool // it names one of the tables
	Owned      bool // the store owns the group
	Moving     bool // it is one of the two in a move of the group
}

func (f Feed) String() string { return f.Kind + " " + f.Name }

const feedsSQL = `
	SELECT kind, feeds.name::text, group_id,
		coalesce((SELECT g.name FROM cleave.groups g WHERE id = group_id), group_id::text), listed, cleave.owns(group_id), peer <> '' FROM (
		SELECT '` + publication + `', t.pubname, group_id, bool_or(r.oid IS NOT NULL)
		FROM pg_publication_tables t JOIN pg_publication p USING (pubname)
		JOIN cleave.placements ON relation = format('%I.%I', schemaname, tablename)::regclass
		LEFT JOIN pg_publication_rel r ON prpubid = p.oid AND prrelid IN (relation, pg_partition_root(relation))
		WHERE NOT EXISTS (SELECT FROM cleave.leaving_feeds l WHERE (l.publication, l.relation) = (t.pubname, prrelid))
		GROUP BY 2, 3
		UNION
		SELECT '` + slot + `', slot_name, group_id, false FROM pg_replication_slots, cleave.authority
		WHERE database = current_database() AND plugin <> 'pgoutput'
		UNION
		SELECT '` + subscription + `', subname, group_id, true
		FROM pg_subscription s JOIN pg_subscription_rel ON srsubid = s.oid JOIN cleave.placements ON relation = srrelid
	) feeds (kind, name, group_id, listed) JOIN cleave.authority USING (group_id) ORDER BY 1, 2, 3`

func readFeeds(ctx context.Context, at *store.Store, wanted func(Feed) bool) ([]Feed, error) {
	db, err := at.Pool(ctx)
	if err != nil {
		return nil, err
	}
	rows, _ := db.Query(ctx, feedsSQL)
	feeds, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Feed])
	return slices.DeleteFunc(feeds, func(f Feed) bool { return !wanted(f) }), err
}

const seeManual = ` docs/feeds.md has the steps.`

// leaving has what a flip does to each kind of feed in the owner, and what to do.
var leaving = map[string][2]string{
	publication: {"It publishes tables of the group. Its subscribers would get only merged changes, and then none, with no error.",
		"Add --carry-feeds." + seeManual},
	slot: {"It may decode every table, and would get only merged changes of the group's, and then none, with no error.",
		"Flip with --force, if its reader has no use for these tables, or will read them from the new owner." + seeManual},
	subscription: {"It writes to tables of the group in this store, where nobody would read them.",
		"Disable it, flip with --force, and create it in the new owner from the same slot, with copy_data off. With the same CONNECTION, its origin's position is carried over." + seeManual},
}

func leftFeeds(ctx context.Context, owner *store.Store, group int) (findings []Finding, err error) {
	feeds, err := readFeeds(ctx, owner, func(f Feed) bool { return f.Group == group })
	for _, f := range feeds {
		findings = append(findings, Finding{Verdict: BlocksFlip, Kind: f.Kind, Subject: f.Name, Detail: leaving[f.Kind][0], Action: leaving[f.Kind][1]})
	}
	return findings, err
}

func (m *move) checkFeeds(ctx context.Context) error {
	findings, err := leftFeeds(ctx, m.source, m.group)
	if err != nil {
		return err
	}
	m.report.Findings = append(m.report.Findings, findings...)
	ahead, err := readFeeds(ctx, m.target, func(f Feed) bool { return f.Group == m.group && f.Kind == publication && !f.Owned && !f.Moving })
	if err == nil && len(ahead) == 0 {
		ahead, err = m.awaitingPublications(ctx)
	}
	for _, f := range ahead {
		m.add(Finding{
			Verdict: BlocksMove, Kind: f.Kind, Subject: f.Name, Action: "Have it list only the tables that the store owns, and add these after the flip.",
			Detail: fmt.Sprintf("It publishes tables of the group from store %s. Its subscribers would get every row that is copied there as a new one.", m.target.Name),
		})
	}
	return err
}

// awaitingPublications returns those of a target that has none of the group's tables yet, and would publish them once they are made.
func (m *move) awaitingPublications(ctx context.Context) ([]Feed, error) {
	db, err := m.target.Pool(ctx)
	if err != nil {
		return nil, err
	}
	var schemas, names []string
	for _, r := range m.Relations {
		if m.moves(r) && r.HasRows() {
			schemas, names = append(schemas, r.Schema), append(names, r.Name)
		}
	}
	rows, _ := db.Query(ctx, `SELECT DISTINCT '`+publication+`' AS kind, pubname::text AS name FROM pg_publication p, unnest($1::name[], $2::name[]) t (schema, name)
		WHERE cleave.relation(schema, t.name) IS NULL AND (puballtables OR p.oid IN (SELECT publication FROM cleave.whole_publications)
			OR p.oid IN (SELECT pnpubid FROM pg_publication_namespace JOIN pg_namespace n ON n.oid = pnnspid WHERE nspname = schema)) ORDER BY 2`, schemas, names)
	return pgx.CollectRows(rows, pgx.RowToStructByNameLax[Feed])
}

// Reverse returns a BlockedError if a group would leave logical replication behind in its owner.
func Reverse(ctx context.Context, group int, name string, owner, to *store.Store) error {
	findings, err := leftFeeds(ctx, owner, group)
	if err != nil {
		return err
	}
	return (&Report{Group: name, To: to.Name, Findings: findings}).FlipErr()
}

// FeedsOfCopy names the feeds that read a group's copy in its follower, and would end with that.
func FeedsOfCopy(ctx context.Context, follower *store.Store, group int) (string, error) {
	feeds, err := readFeeds(ctx, follower, func(f Feed) bool { return f.Group == group && f.Kind != subscription && !f.Owned })
	var names []string
	for _, f := range feeds {
		names = append(names, f.String())
	}
	return strings.Join(names, ", "), err
}

// StrandedFeeds returns those that read, from a store, tables that it does not own. Once the store has no copy, only a
// publication that names such a table is still meant to.
func StrandedFeeds(ctx context.Context, at *store.Store) ([]Feed, error) {
	return readFeeds(ctx, at, func(f Feed) bool { return f.Kind != subscription && !f.Owned && (f.Moving || f.Listed) })
}

// truncateRefusal returns why a store would not truncate its share of these tables, which has to do with its feeds.
func (m *move) truncateRefusal(ctx context.Context, tables []*catalog.Relation) string {
	for _, k := range m.ForeignKeys {
		if !slices.Contains(tables, k.Parent) || m.moves(k.Child) == m.moves(k.Parent) || m.storeNow(k.Parent).Last() == nil {
			continue
		}
		_, err := m.storeNow(k.Parent).Last().Pool.Exec(ctx, `SELECT cleave.refuse_published_truncate($1)`, []string{k.Parent.Qualified})
		if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == sqlstate.Unsupported {
			return e.Message
		}
	}
	return ""
}
