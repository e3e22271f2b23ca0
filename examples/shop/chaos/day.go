package chaos

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"go.yaml.in/yaml/v4"

	"cleave/examples/shop/history"
	"cleave/examples/shop/judge"
	"cleave/examples/shop/rig"
	"cleave/examples/shop/schema"
	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
)

const (
	betweenRotations = 2 * time.Minute
	betweenPoints    = 15 * time.Second
	flipPatience     = 3 * time.Second // a round that has waited so long for a flip strikes without one
	longestCut       = 2 * time.Second
	storeJoinsAt     = 8 // a round
	archiveName      = "live"
	repository       = "[global]\nrepo1-path=%s/files\nlock-path=%[1]s/locks\nspool-path=%[1]s/spool\nlog-level-file=off\nrepo1-bundle=y\nrepo1-retention-full=2\ncompress-type=lz4\n"
)

// day is what operators do on a sale day besides moving groups: add a store, rotate the secret, take restore points and read a feed.
type day struct {
	*harness
	feed     feed
	file     config.Cluster
	late     config.Store // joins during the run
	restores []restorePoint
	steps    map[string]float64
}

type restorePoint struct {
	Name       string    `json:"name"`
	Time       time.Time `json:"time"`
	start, end history.Time
}

// arrange rewrites the file of a cluster that is down and has moved nothing.
func (d *day) arrange(ctx context.Context) (err error) {
	d.file = *d.rig.Config
	last, secretFile, archive := len(d.file.Stores)-1, filepath.Join(d.rig.Dir, "secret"), filepath.Join(d.rig.Dir, "archive")
	d.file.Stores, d.late = d.file.Stores[:last], d.file.Stores[last]
	d.file.Secret, d.file.SecretFile = "", secretFile
	d.file.Archive = config.Archive{Name: archiveName, PGBackRest: filepath.Join(archive, "pgbackrest.conf")}
	d.file.HotRows.MergeInFeeds = []string{"purchases"}
	for _, n := range d.late.Nodes {
		err = errors.Join(err, d.disks.wipe(n.Name), d.disks.save(n.Name))
	}
	if err := errors.Join(err, os.Mkdir(archive, 0o700), os.Chmod(archive, 0o777), // PostgreSQL may run as another user
		os.WriteFile(d.file.Archive.PGBackRest, fmt.Appendf(nil, repository, archive), 0o644),
		os.WriteFile(secretFile, []byte(d.rig.Config.Secret), 0o600), d.writeFile()); err != nil {
		return err
	}
	watched, err := config.Load(d.rig.ConfigPath())
	if err == nil {
		watched.Watch(ctx, d.rig.ConfigPath())
		d.rig.Config = watched
	}
	return err
}

func (d *day) writeFile() error {
	text, err := yaml.Marshal(&d.file)
	draft := d.rig.ConfigPath() + ".new"
	return errors.Join(err, os.WriteFile(draft, text, 0o600), os.Rename(draft, d.rig.ConfigPath()))
}

func (d *day) startFeed(ctx context.Context) error {
	d.feed.harness, d.feed.stop = d.harness, func() {}
	if err := ask(ctx, d.rig.StoreDSNs()[0], "SELECT FROM pg_create_logical_replication_slot('"+schema.Feed+"', 'pgoutput')"); err != nil {
		return err
	}
	return errors.Join(d.feed.follow(ctx, d.file.Stores[0].Name), d.awaitKeepers(ctx))
}

// awaitKeepers returns once each standby has had the restart that lets it keep slots.
func (d *day) awaitKeepers(ctx context.Context) error {
	return errors.Join(await(ctx, "the standbys keep no slots", func() bool {
		status, err := d.rig.Status(ctx)
		for _, s := range status.Stores {
			for _, n := range s.Nodes {
				if n.Role != primary && !n.KeepsSlots {
					return false
				}
			}
		}
		return err == nil
	}), d.revive(ctx))
}

func (d *day) addStore(ctx context.Context) error {
	d.mover.turn.Lock()
	defer d.mover.turn.Unlock()
	d.say("store %s joins", d.late.Name)
	d.file.Stores = append(d.file.Stores, d.late)
	d.rig.Config.Stores, d.rig.Config.Secret = d.file.Stores, d.rig.Config.Secrets().InUse
	return errors.Join(d.writeFile(), d.revive(ctx), d.rig.AwaitJoined(ctx), d.awaitKeepers(ctx))
}

// run does the chores until the mover stops.
func (d *day) run(ctx context.Context) {
	lasting, cancel := context.WithCancel(ctx)
	var chores sync.WaitGroup
	members := slices.DeleteFunc(d.rig.Config.Members(), func(m config.Member) bool { return m.HoldsData() || m.Role == config.RoleMover })
	chores.Go(func() { d.steps = countSteps(lasting, d.rig.Config, members) })
	chores.Go(func() {
		for wait := betweenRotations / 4; sleep.For(lasting, wait); wait = betweenRotations {
			_, _ = d.mover.tally(ctx, "rotate-secret")
		}
	})
	chores.Go(func() {
		for sleep.For(lasting, betweenPoints) {
			point := restorePoint{start: d.traffic.Now()}
			if out, err := d.mover.tally(ctx, "restore-point", "create", "--json"); err == nil && json.Unmarshal([]byte(out), &point) == nil {
				point.end = d.traffic.Now()
				d.restores = append(d.restores, point)
			}
		}
	})
	<-d.mover.stop
	cancel()
	chores.Wait()
}

// restoreAll judges each point that a command has confirmed, and each other that the archive lists.
func (d *day) restoreAll(ctx context.Context, record *history.Record, verdict *judge.Verdict) error {
	if len(d.restores) == 0 {
		return errors.New("no restore point was taken: give more --rounds")
	}
	var listed []restorePoint
	out, err := d.rig.Cleave(ctx, "restore-point", "list", "--json")
	if err == nil {
		err = json.Unmarshal([]byte(out), &listed)
	}
	for _, point := range d.restores {
		if err == nil && !slices.ContainsFunc(listed, func(p restorePoint) bool { return p.Name == point.Name }) {
			err = fmt.Errorf("restore point %s was confirmed, and is not listed", point.Name)
		}
	}
	for _, point := range listed {
		if !slices.ContainsFunc(d.restores, func(p restorePoint) bool { return p.Name == point.Name }) {
			point.start, point.end = history.Time(point.Time.UnixNano()), history.Time(point.Time.Add(longestCut).UnixNano())
			d.restores = append(d.restores, point)
		}
	}
	slices.SortFunc(d.restores, func(a, b restorePoint) int { return cmp.Compare(a.start, b.start) })
	count := len(d.restores)
	if d.Points > 0 {
		count = min(count, d.Points)
	}
	d.say("restoring %d of %d points", count, len(d.restores))
	for i := 0; i < count && ctx.Err() == nil; i++ {
		point := d.restores[(i+1)*len(d.restores)/count-1]
		d.file.Archive.Name = fmt.Sprint("restored-", i)
		if failed := d.restore(ctx, point, record, verdict); failed != nil {
			err = errors.Join(err, fmt.Errorf("restore to %s: %w", point.Name, failed))
		}
	}
	return err
}

// restore replaces the cluster with what it was at a point, and judges that.
func (d *day) restore(ctx context.Context, point restorePoint, record *history.Record, verdict *judge.Verdict) error {
	ctx, cancel := context.WithTimeout(ctx, 2*rig.CommandTime)
	defer cancel()
	d.say("restoring to %s", point.Name)
	err := d.rig.Down()
	for _, name := range slices.Concat(d.rig.Names(config.RoleNode), d.rig.Names(config.RoleControl)) {
		err = errors.Join(err, d.disks.wipe(name))
	}
	earlier, _ := filepath.Glob(filepath.Join(filepath.Dir(d.file.Archive.PGBackRest), "files", "*", "restored-*"))
	for _, stanza := range earlier {
		err = errors.Join(err, os.RemoveAll(stanza))
	}
	if err := errors.Join(err, d.writeFile()); err != nil {
		return err
	}
	if _, err := d.rig.Cleave(ctx, "restore", "--from", archiveName, "--to", point.Name); err != nil {
		return err
	}
	if err := d.revive(ctx); err != nil {
		return err
	}
	data, err := judge.ReadData(ctx, d.rig.DSNs()[0], nil)
	if err != nil {
		return fmt.Errorf("read the restored data: %w", err)
	}
	d.say("the restored cluster has %d purchases", len(data.Day.Purchases))
	verdict.Restored(data, record, point.start, point.end)
	return nil
}
