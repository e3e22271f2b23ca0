// Package backup writes all stores, as of one moment, as a script that restores them into one plain PostgreSQL.
package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/move/seed"
	"cleave/internal/store"
)

// Summary says what a backup holds.
type Summary struct {
	Moment   time.Time `json:"moment"`
	Stores   int       `json:"stores"`
	Tables   int       `json:"tables"`
	Rows     int64     `json:"rows"`
	Warnings []string  `json:"warnings,omitempty"`
}

func (s *Summary) warn(format string, args ...any) {
	s.Warnings = append(s.Warnings, fmt.Sprintf(format, args...))
}

// Write creates or replaces the file, and only once the backup is whole. Schema changes wait meanwhile.
func Write(ctx context.Context, c *config.Cluster, stores *store.Set, path string) (sum Summary, err error) {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return sum, fmt.Errorf("%s is not a regular file; name a file", path)
	}
	if _, err := stores.First().AwaitBriefly(ctx); err != nil {
		return sum, err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return sum, err
	}
	defer func() { _, _ = file.Close(), os.Remove(file.Name()) }()
	out := bufio.NewWriterSize(file, 1<<20)
	err = seed.WithoutDDL(ctx, stores, func(ctx context.Context, _ *store.Grant) error {
		m, err := connect(ctx, stores)
		defer m.close(ctx)
		if err != nil {
			return err
		}
		if err := m.takeAlike(ctx, stores); err != nil {
			return err
		}
		sum = Summary{Moment: time.Now().UTC().Truncate(time.Second), Stores: len(m)}
		return m.write(ctx, c, out, filepath.Dir(path), &sum)
	})
	if err != nil {
		return sum, err
	}
	if err := errors.Join(out.Flush(), file.Sync()); err != nil {
		return sum, err
	}
	return sum, replace(file.Name(), path)
}

func replace(from, to string) error {
	dir, err := os.Open(filepath.Dir(to))
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(from, to), dir.Sync(), dir.Close())
}
