// Command statements times each kind of statement through a router, beside one PostgreSQL.
//
//	eval "$(cleave dev env --dir DIR)"
//	go run ./experiments/statements [-config CLUSTER_FILE] [-tables 420] [-only REGEXP]
//
// The cluster needs four stores, and the PG variables must name a router and a superuser. The first run makes schema
// statements, splits it, and leaves it there. The one PostgreSQL is a database of that name on the first store's primary,
// so it has the same machine and standbys. One client alternates between the two, and any answer that differs fails the run.
package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

//go:embed schema.sql
var schemaSQL string

// groups go to the second store and those after it. The customers and products stay in the first.
var groups = [][]string{{"orders", "lines", "events", "visits", "scratch"}, {"stock", "holds"}, {"bills"}}

const (
	name      = "statements"
	warmUps   = 8 // PostgreSQL settles on a plan after five
	leastRuns = 5
)

var (
	config  = flag.String("config", os.Getenv("CLEAVE_CONFIG"), "the cluster file")
	program = flag.String("cleave", "cleave", "the cleave program")
	tables  = flag.Int("tables", 420, "add empty tables until there are this many")
	only    = flag.String("only", "", "time only the kinds that match")
	each    = flag.Duration("each", time.Second, "how long to time each kind")
	ctx     = context.Background()
)

func main() {
	flag.Parse()
	router, direct := setUp()
	wanted := regexp.MustCompile(*only)
	fmt.Printf("%-46s %5s %9s %9s %6s %6s\n", "Medians in ms, and the ratio of the best", "runs", "direct", "router", "ratio", "best")
	for _, k := range kinds {
		if wanted.MatchString(k.name) {
			compare(k, [2]*client{direct, router})
		}
	}
}

func compare(k kind, sides [2]*client) {
	var took [2][]float64
	seed, start := time.Now().UnixNano(), time.Now()
	for n, warm := 0, false; len(took[0]) < leastRuns || time.Since(start) < *each; n++ {
		if !warm && (n == warmUps || time.Since(start) > *each) {
			warm, start = true, time.Now()
		}
		for i, c := range sides {
			c.reset(uint64(seed), uint64(n))
			if k.run(c); warm {
				took[i] = append(took[i], 1000*time.Since(c.began).Seconds())
			}
		}
		if sides[0].answers.Sum64() != sides[1].answers.Sum64() {
			log.Fatalf("%s: the answers differ", k.name)
		}
	}
	slices.Sort(took[0])
	slices.Sort(took[1])
	direct, router := took[0][len(took[0])/2], took[1][len(took[1])/2]
	fmt.Printf("%-46s %5d %9.2f %9.2f %6.1f %6.1f\n", k.name, len(took[0]), direct, router, router/direct, took[1][0]/took[0][0])
}

func setUp() (router, direct *client) {
	var status struct {
		Stores []struct{ Name, Primary string }
	}
	check(json.Unmarshal(cleave("status", "--json"), &status))
	if len(status.Stores) <= len(groups) {
		log.Fatalf("the cluster needs %d stores", len(groups)+1)
	}
	host, port, err := net.SplitHostPort(status.Stores[0].Primary)
	check(err)
	primary := fmt.Sprintf("host=%s port=%s", host, port)
	router = connect("")
	fresh := router.value(`SELECT count(*) FROM pg_namespace WHERE nspname = $1`, name) == 0
	if fresh {
		connect(primary).exec(`CREATE DATABASE ` + name + ` TEMPLATE template0`)
	}
	direct = connect(primary + " dbname=" + name)
	for _, c := range []*client{direct, router} {
		if fresh {
			c.exec(schemaSQL)
		}
		fill(c)
	}
	for i, members := range groups {
		if group := name + strconv.Itoa(i); fresh {
			cleave("group", "create", group, "--owner", name, "--tables", name+"."+strings.Join(members, ","+name+"."))
			cleave("move", group, "--to", status.Stores[i+1].Name)
			cleave("flip", group)
			cleave("finish", group, "--yes")
		}
	}
	for _, c := range []*client{direct, router} {
		c.exec(`VACUUM ANALYZE customers, products, orders, lines, stock, holds, bills`)
	}
	return router, direct
}

// fill adds tables like an application's: ten columns, a sequence, defaults and a key to another table.
func fill(c *client) {
	const atOnce = 50
	have := c.value(`SELECT count(*) FROM pg_tables WHERE schemaname = $1 AND tablename ~ '^filler_'`, name)
	for from := have; from < *tables; from += atOnce {
		c.exec(fmt.Sprintf(`DO $$ BEGIN FOR n IN %d..%d LOOP EXECUTE format('CREATE TABLE filler_%%s (id bigserial PRIMARY KEY,
			parent bigint REFERENCES filler_%%s, a text NOT NULL DEFAULT '''', b text, c int CHECK (c > 0), d numeric, e boolean, f jsonb, g date,
			made timestamptz DEFAULT now())', n, n - n %% 10); END LOOP; END $$`, from, min(from+atOnce, *tables)-1))
	}
}

func connect(dsn string) *client {
	dsn += " search_path=" + name
	conn, err := pgx.Connect(ctx, dsn)
	check(err)
	c := &client{conn: conn, dsn: dsn}
	c.reset(0, 0)
	return c
}

func cleave(args ...string) []byte {
	cmd := exec.CommandContext(ctx, *program, append(args, "--config", *config)...) //nolint:gosec // the caller names the program
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	check(err)
	return out
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}
