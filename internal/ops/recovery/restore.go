package recovery

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/config"
	"cleave/internal/node/postgres"
	"cleave/internal/node/wal"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/pgbackrest"
	"cleave/internal/pg/pgbin"
	"cleave/internal/store"
)

// Restorer brings the stores of a cluster that is not running to one point.
type Restorer struct {
	Point
	cluster *config.Cluster
	repo    Repository
	survey  *survey
}

// NewRestorer finds a point of the archive named from, and checks that the cluster file can take it.
func NewRestorer(ctx context.Context, c *config.Cluster, from, point string) (*Restorer, error) {
	repo, err := Open(c, from)
	if err != nil {
		return nil, err
	}
	if from == c.Archive.Name {
		return nil, fmt.Errorf("the restored cluster would write over archive %s; give archive.name a new value in its cluster file", from)
	}
	s := repo.survey()
	p, err := repo.find(ctx, s, point)
	if err != nil {
		return nil, err
	}
	for n, at := range p.Stores {
		i := slices.IndexFunc(c.Stores, func(s config.Store) bool { return s.Name == at.Store })
		if i < 0 || (i == 0) != (n == 0) || at.External != (c.Stores[i].External != "") {
			return nil, fmt.Errorf("the cluster file must have store %s, with %s first, and each external or managed as it was", at.Store, p.Stores[0].Store)
		}
	}
	for _, m := range c.Control {
		if !isEmpty(m.Dir) {
			return nil, fmt.Errorf("%s has the moves of a later time; stop %s, and move that directory away", m.Dir, m.Name)
		}
	}
	return &Restorer{p, c, repo, s}, nil
}

func isEmpty(dir string) bool {
	files, _ := os.ReadDir(dir)
	return len(files) == 0
}

// Restore fills a managed store's first node, on this machine, or takes in an external store that its owner has restored.
// It does nothing to a store that it has done before, and that is still at the point.
func (r *Restorer) Restore(ctx context.Context, name string) error {
	i := slices.IndexFunc(r.Stores, func(at Place) bool { return at.Store == name })
	if i < 0 {
		return fmt.Errorf("no store %q was in use at that point; such a store starts empty", name)
	}
	at, sc := r.Stores[i], r.cluster.Stores[slices.IndexFunc(r.cluster.Stores, func(s config.Store) bool { return s.Name == name })]
	from := r.sources[i]
	if at.External {
		from.warn()
		return r.takeIn(ctx, sc, at, from)
	}
	return r.fill(ctx, sc, at, from)
}

func (from source) warn() {
	if from.badPages {
		slog.Warn("the only backup that will do has pages with bad checksums, which are restored as they are", "backup", from.label, "in", from.held.place)
	}
}

func (from source) open(ctx context.Context, at Place) postgres.Source {
	options := from.held.info.Options
	if from.warn(); from.badPages {
		options = options.With("checksum-page-error", "n") // or it stops there, from 2.60
	}
	return postgres.Source{From: options, Repo: from.held.repo.Key, Backup: from.label, Spares: from.files(ctx, at)}
}

// files gives those that recovery takes before the archive's. Nodes want a history that begins with the first timeline, so one stands
// in for a file that has expired. The backup is on that very timeline then, and nothing before it is ever read.
func (from source) files(ctx context.Context, at Place) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		if from.hasHistory || yield(wal.HistoryFile(at.Position.Timeline), []byte("1\t0/1\tits history has expired\n")) {
			from.held.readSpares(ctx)(yield)
		}
	}
}

// incarnation tells this restore from every other.
func (r *Restorer) incarnation() string {
	return r.repo.name + "/" + r.Name + " as " + r.cluster.Archive.Name
}

// adoptSQL gives a store the new cluster's secret, and changes the stamps of the roll. So it works only with the stores of the
// same restore: not with one at another point, nor with the original.
func (r *Restorer) adoptSQL() string {
	return fmt.Sprintf(`UPDATE cleave.roll SET stamp = md5(stamp || %[1]s); `+
		`UPDATE cleave.meta SET token = %[2]s, stamp = CASE WHEN first OR stamp = '' THEN stamp ELSE md5(stamp || %[1]s) END; `+
		`DO $$ BEGIN IF (SELECT format > 6 FROM cleave.meta) THEN UPDATE cleave.meta SET other_token = NULL, key = DEFAULT; END IF; END $$; `+
		`UPDATE cleave.restore_points SET tried = DEFAULT, made = NULL, restored = %[1]s`,
		literal.Text(r.incarnation()), literal.Text(r.cluster.Secret.Token()))
}

func (r *Restorer) fill(ctx context.Context, sc config.Store, at Place, from source) error {
	if postgres.Restored(sc.Nodes[0]) == r.incarnation() {
		return nil
	}
	for _, n := range sc.Nodes {
		if data := filepath.Join(n.Dir, "data"); !isEmpty(data) {
			return fmt.Errorf("%s is not empty; stop %s, and move that directory away", data, n.Name)
		}
	}
	if err := pgbin.MayOwn(sc.Nodes[0].Dir); err != nil {
		return err
	}
	stanza := r.cluster.Archive.StanzaOf(sc)
	if info, err := r.repo.stanza(stanza).Info(ctx); err != nil {
		return err
	} else if slices.ContainsFunc(info.Archives, func(a pgbackrest.Archive) bool { return a.Max != "" }) {
		return fmt.Errorf("another cluster has archived to stanza %s; give archive.name a new value", stanza)
	}
	server, err := postgres.Open(ctx, r.cluster, sc, sc.Nodes[0])
	if err != nil {
		return err
	}
	defer server.Close()
	instead := func(damage error) (postgres.Source, error) {
		slog.Warn("a backup is damaged", "backup", from.label, "in", from.held.place, "error", damage)
		from.held.damaged[from.label] = true
		if from, err = r.survey.listedSource(ctx, at, r.Time); err != nil {
			return postgres.Source{}, errors.Join(damage, err)
		}
		return from.open(ctx, at), nil
	}
	return server.Restore(ctx, postgres.Recovery{
		Source: from.open(ctx, at), Instead: instead,
		Point: r.label(), Timeline: at.Position.Timeline, Name: r.incarnation(),
		Then: fmt.Sprintf("SET session_replication_role = replica; %s; ALTER ROLE %s PASSWORD %s", r.adoptSQL(), config.SystemUser, literal.Text(r.cluster.Secret.Password())),
	})
}

// lastRecoverySQL says which restore has taken a server in, and why each of its timelines began.
const lastRecoverySQL = `SELECT restored, coalesce(pg_read_file('pg_wal/' || left(pg_walfile_name(pg_current_wal_lsn()), 8) || '.history', 0, 1 << 20, true), '')
	FROM cleave.restore_points FOR UPDATE`

// untouchedSQL says which restore has taken a server in, if no transaction has written there since.
const untouchedSQL = `SELECT coalesce(max(restored), '') FROM cleave.restore_points p, cleave.meta m WHERE p.xmin = m.xmin AND age(p.xmin) = 1`

func (r *Restorer) takeIn(ctx context.Context, sc config.Store, at Place, from source) error {
	timeline := "current" // PostgreSQL takes a number only with that timeline's history
	if from.hasHistory {
		timeline = fmt.Sprint(at.Position.Timeline)
	}
	advice := fmt.Errorf("restore it yourself, start it at the cluster file's address, and repeat this command:\n"+
		"  pgbackrest restore --stanza=%s --repo=%d --set=%s --type=name --target=%s --target-timeline=%s --target-action=promote --archive-mode=off --pg1-path=DIR",
		at.Stanza, from.held.repo.Key, from.label, r.label(), timeline)
	parsed, err := store.ParseURL(sc.External)
	if err != nil {
		return err
	}
	parsed.ConnConfig.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary
	maps.Copy(parsed.ConnConfig.RuntimeParams, map[string]string{"search_path": "pg_catalog", "log_statement": "none", "log_min_duration_statement": "-1"})
	conn, err := pgx.ConnectConfig(ctx, parsed.ConnConfig)
	if err != nil {
		return errors.Join(err, advice)
	}
	defer conn.Close(ctx)
	var restored, history string
	if err := conn.QueryRow(ctx, untouchedSQL).Scan(&restored); err != nil || restored == r.incarnation() {
		return err
	}
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if err := tx.QueryRow(ctx, lastRecoverySQL).Scan(&restored, &history); err != nil {
			return err
		} else if restored == r.incarnation() {
			return fmt.Errorf("it is external, and has been written to since it was taken in; to have it at the point again, %w", advice)
		}
		if !strings.HasSuffix(strings.TrimSpace(history), `"`+r.label()+`"`) || strings.Contains(restored, r.Name) {
			return fmt.Errorf("it is external, and is not fresh from this restore point; %w", advice)
		}
		_, err := tx.Exec(ctx, r.adoptSQL())
		return err
	})
}
