package checkouts_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"text/tabwriter"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 6, "how many checkouts to generate")
	sweeping  = flag.Bool("sweep", false, "in place of seeds, try the plainest checkout and each choice by itself")
	with      = flag.String("with", "", "choices to force on every checkout, as TRAIT=CHOICE,...")
	exactly   = flag.Bool("exactly", false, "in place of seeds, try the one checkout that has only the choices of -with")
	atOnce    = flag.Int("at-once", 3, "checkouts under test at a time")
)

// perCluster keeps the groups small, since a move takes longer for each table and key.
const perCluster = 12

func chosenCheckouts(t *testing.T) []*checkout {
	t.Helper()
	forced, err := parseChoices(*with)
	require.NoError(t, err)
	switch {
	case *exactly:
		return sweep(forced)[:1]
	case *sweeping:
		return sweep(forced)
	}
	var all []*checkout
	for _, s := range seedings() {
		all = append(all, generate(s, forced))
	}
	return all
}

func execute(t *testing.T, dsn, script string) {
	t.Helper()
	conn := pgtest.Connect(t, dsn)
	_, err := conn.Exec(t.Context(), script)
	require.NoError(t, err, script)
	require.NoError(t, conn.Close(t.Context()))
}

// newPlain returns databases on one new PostgreSQL, each with the checkouts' tables. Their superuser has a cluster's name.
func newPlain(t *testing.T, databases int, checkouts []*checkout) []target {
	t.Helper()
	server := pgtest.Start(t, "fsync=off", "max_connections=400", "wal_level=logical")
	execute(t, server.DSN, rolesSQL+"; CREATE ROLE app SUPERUSER LOGIN PASSWORD 'app'")
	targets := make([]target, databases)
	for i := range targets {
		execute(t, server.DSN, fmt.Sprintf("CREATE DATABASE app%d TEMPLATE template0 ENCODING 'UTF8' LOCALE 'C.UTF-8'", i))
		dsn := fmt.Sprintf("postgres://app:app@%s/app%d?sslmode=disable", server.Addr, i)
		for _, c := range checkouts {
			execute(t, dsn, c.schema())
		}
		targets[i] = target{dsns: []string{dsn}, store: func(*checkout) string { return dsn }}
	}
	return targets
}

func newCluster(t *testing.T, checkouts []*checkout) target {
	t.Helper()
	return fill(t, clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "east", "west"}, Routers: 2}), checkouts)
}

// fill makes all the checkouts' tables first, so that each place takes only one move.
func fill(t *testing.T, cluster *clustertest.Cluster, checkouts []*checkout) target {
	t.Helper()
	execute(t, cluster.DSN(0), rolesSQL)
	tables := map[string][]string{}
	for _, c := range checkouts {
		execute(t, cluster.DSN(0), c.schema())
		for trait, set := range sets {
			tables[c.chosen[trait]] = append(tables[c.chosen[trait]], c.own(strings.Join(set, ",")))
		}
	}
	dsns := map[string]string{"first": cluster.StoreDSN("shared")}
	for _, p := range []struct {
		place, to, owner string
		steps            []string
	}{
		{"east", "east", "east", []string{"flip", "finish"}},
		{"west", "west", "west", []string{"flip", "finish"}},
		{"flipped", "west", "west", []string{"flip"}},
		{"following", "east", "shared", nil},
	} {
		if len(tables[p.place]) == 0 {
			continue
		}
		dsns[p.place] = cluster.StoreDSN(p.owner)
		cluster.Run("group", "create", p.place, "--owner", "team", "--tables", strings.Join(tables[p.place], ","))
		cluster.Run("move", p.place, "--to", p.to)
		for _, step := range p.steps {
			cluster.Run(step, p.place)
		}
	}
	return target{dsns: cluster.Dev.RouterDSNs(), store: func(c *checkout) string { return dsns[c.chosen["inventory-in"]] }}
}

func tryAll(checkouts []*checkout, subject, reference target) [][]finding {
	findings := make([][]finding, len(checkouts))
	var trials errgroup.Group
	trials.SetLimit(*atOnce)
	for i, c := range checkouts {
		trials.Go(func() error {
			findings[i] = try(c, subject, reference)
			return nil
		})
	}
	_ = trials.Wait()
	return findings
}

func TestCheckoutsThroughACluster(t *testing.T) {
	var tried []*checkout
	var findings [][]finding
	for some := range slices.Chunk(chosenCheckouts(t), perCluster) {
		var found [][]finding
		t.Run("from "+some[0].name, func(t *testing.T) { // it shows the cluster's logs only if that breaks
			found = tryAll(some, newCluster(t, some), newPlain(t, 1, some)[0])
		})
		for i := range found {
			for _, f := range found[i] {
				t.Errorf("%s: %s: %s", some[i], strings.ToUpper(f.property), f.text)
			}
		}
		tried, findings = append(tried, some[:len(found)]...), append(findings, found...)
	}
	t.Log("\n" + tally(tried, findings))
}

// One PostgreSQL must pass everything, except that it does hold the row. Otherwise the checker asks too much.
func TestOnePostgreSQLOnlyHoldsTheRow(t *testing.T) {
	t.Parallel()
	checkouts := chosenCheckouts(t)
	plain := newPlain(t, 2, checkouts)
	for i, found := range tryAll(checkouts, plain[0], plain[1]) {
		others := slices.DeleteFunc(slices.Clone(found), func(f finding) bool { return f.property == holds })
		for _, f := range others {
			t.Errorf("%s: %s: %s", checkouts[i], f.property, f.text)
		}
		assert.Equal(t, checkouts[i].mustNotHold(), len(found) > len(others), checkouts[i])
	}
}

// tally counts, for each feature, the checkouts that have it and those of them that broke each property.
func tally(checkouts []*checkout, findings [][]finding) string {
	columns := []string{"tried", "passed", answers, stored, serial, sums, idOrder, promises, retries, holds, "blind"}
	counts := map[string]map[string]int{}
	for i, found := range findings {
		marks := map[string]bool{"tried": true, "passed": len(found) == 0, "blind": checkouts[i].mustNotHold()}
		for _, f := range found {
			marks[f.property] = true
		}
		for _, feature := range append(checkouts[i].features(), "(all)") {
			if counts[feature] == nil {
				counts[feature] = map[string]int{}
			}
			for column, is := range marks {
				if is {
					counts[feature][column]++
				}
			}
		}
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "feature\t"+strings.Join(columns, "\t"))
	for _, feature := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprint(table, feature)
		for _, column := range columns {
			fmt.Fprint(table, "\t", strings.TrimPrefix(fmt.Sprint(counts[feature][column]), "0"))
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush()
	return text.String()
}
