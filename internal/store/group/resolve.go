package group

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/catalog"
)

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$`)

func (r *regrouping) resolveAll(ctx context.Context, declarations []Declaration) ([]Group, error) {
	rows, _ := r.tx.Query(ctx, `
		SELECT c.oid, n.nspname || '.' || c.relname, format('%I.%I', n.nspname, c.relname), c.relispartition, p.kind = 'S',
			coalesce((SELECT array_agg(inhparent) FROM pg_inherits WHERE inhrelid = c.oid), '{}')
		FROM cleave.placements p JOIN pg_class c ON c.oid = p.relation JOIN pg_namespace n ON n.oid = c.relnamespace`)
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[table])
	if err != nil {
		return nil, err
	}
	var groups []Group
	for _, d := range declarations {
		g := Group{Name: d.Name, Owner: d.Owner, Role: d.Role}
		switch {
		case !validName.MatchString(d.Name) || g.isTransit():
			return nil, d.at.Key("name").Blame(fmt.Errorf("%q cannot name a group; use up to 63 letters, digits, _ and -", d.Name))
		case slices.ContainsFunc(groups, g.sameName):
			return nil, d.at.Key("name").Blame(fmt.Errorf("group %s is declared twice", d.Name))
		case d.Owner == "" || len(d.Tables) == 0:
			return nil, fmt.Errorf("group %s needs an owner and at least one table", d.Name)
		}
		leftOut, err := r.leftOut(ctx, g)
		if err != nil {
			return nil, err
		}
		if entry, err := g.resolve(ctx, r.tx, tables, leftOut, d.Tables); err != nil {
			return nil, d.at.Key("tables").Item(entry).Blame(fmt.Errorf("group %s: %w", d.Name, err))
		}
		groups = append(groups, g)
	}
	return groups, nil
}

// leftOut returns the tables that match the patterns of a group that is moving or has moved, and that were not born in it
// because they could not follow it. Its patterns go on passing them over, or the same declaration would now fail.
func (r *regrouping) leftOut(ctx context.Context, g Group) ([]uint32, error) {
	i := slices.IndexFunc(r.existing, g.sameName)
	if i < 0 {
		return nil, nil
	}
	id := r.existing[i].ID
	if place := r.places[id]; place.Store == r.stores.First() && place.Peer == "" {
		return nil, nil
	}
	rows, _ := r.tx.Query(ctx, `
		WITH matched AS MATERIALIZED (
			SELECT c.oid FROM cleave.placements p JOIN pg_class c ON c.oid = p.relation JOIN pg_namespace n ON n.oid = c.relnamespace
			WHERE p.group_id = 0 AND EXISTS (SELECT FROM cleave.patterns WHERE group_id = $1 AND nspname || '.' || relname ~ pattern))
		SELECT oid FROM matched WHERE cleave.is_tied_here(oid, $1)`, id)
	return pgx.CollectRows(rows, pgx.RowTo[uint32])
}

type table struct {
	OID       uint32
	Plain     string // what patterns match
	Quoted    string
	Partition bool
	Sequence  bool
	Parents   []uint32
}

// resolve gives the group the tables, sorted, and the sequences that the entries stand for.
// With an error it returns the index of the entry at fault.
func (g *Group) resolve(ctx context.Context, tx pgx.Tx, tables []table, leftOut []uint32, entries []string) (int, error) {
	chosen, chosenBy := map[uint32]bool{}, map[uint32]int{}
	for i, entry := range entries {
		matches, err := matcher(ctx, tx, strings.TrimSpace(entry))
		if err != nil && !sqlstate.IsRefusal(err) && !errors.Is(err, errBadPattern) {
			return i, err
		} else if err != nil {
			return i, fmt.Errorf("%q is neither a table's name nor a pattern; give each table an item of its own", entry)
		}
		_, isPattern := patternOf(strings.TrimSpace(entry))
		found := false
		for _, t := range tables {
			if !matches(t) {
				continue
			}
			if found = true; !isPattern || !slices.Contains(leftOut, t.OID) {
				chosen[t.OID], chosenBy[t.OID] = true, i
			}
		}
		if !found {
			return i, fmt.Errorf("%s matches no table; a name without a schema is looked up in public", entry)
		}
	}
	addHeirs(tables, chosen)
	for _, t := range tables {
		if !chosen[t.OID] {
			continue
		}
		if slices.ContainsFunc(t.Parents, func(parent uint32) bool { return !chosen[parent] }) {
			return chosenBy[t.OID], fmt.Errorf("%s is a partition or heir of a table outside the group; name the parent, which brings it along", t.Quoted)
		}
		if t.Sequence {
			g.Sequences = append(g.Sequences, t.Quoted)
		} else if !t.Partition {
			g.Tables = append(g.Tables, t.Quoted)
		}
	}
	slices.Sort(g.Tables)
	return 0, nil
}

func addHeirs(tables []table, chosen map[uint32]bool) {
	for before := -1; before != len(chosen); {
		before = len(chosen)
		for _, t := range tables {
			if slices.ContainsFunc(t.Parents, func(parent uint32) bool { return chosen[parent] }) {
				chosen[t.OID] = true
			}
		}
	}
}

func matcher(ctx context.Context, tx pgx.Tx, entry string) (func(table) bool, error) {
	if pattern, ok := patternOf(entry); ok {
		re, err := regexp.Compile(pattern)
		if err != nil {
			return nil, errBadPattern
		}
		return func(t table) bool { return re.MatchString(t.Plain) && !t.Partition && !t.Sequence }, nil
	}
	if len(catalog.SplitName(entry)) == 1 {
		entry = "public." + entry
	}
	var oid uint32
	err := tx.QueryRow(ctx, `SELECT coalesce(to_regclass($1)::oid, 0)`, entry).Scan(&oid)
	return func(t table) bool { return t.OID == oid }, err
}

var (
	errBadPattern = errors.New("bad pattern")
	wildcards     = strings.NewReplacer(`\*`, `.*`, `\?`, `.`, `\[\^`, `[^`, `\[`, `[`, `\]`, `]`)
)

// patternOf returns the regular expression, for Go and PostgreSQL alike, of an entry that is a pattern.
func patternOf(entry string) (string, bool) {
	if !strings.Contains(entry, ".") {
		entry = "public." + entry
	}
	return "^" + wildcards.Replace(regexp.QuoteMeta(entry)) + "$", strings.ContainsAny(entry, "*?") && !strings.Contains(entry, `"`)
}

func (d Declaration) patterns() (patterns []string) {
	for _, entry := range d.Tables {
		if pattern, ok := patternOf(strings.TrimSpace(entry)); ok {
			patterns = append(patterns, pattern)
		}
	}
	return patterns
}
