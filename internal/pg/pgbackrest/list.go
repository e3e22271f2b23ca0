package pgbackrest

import (
	"context"
	"path"
	"slices"
	"strings"
)

const labelPattern = `\d{8}-\d{6}F(?:_\d{8}-\d{6}[DI])?`

// Begun returns the time in a backup's label, in a form that sorts.
func Begun(label string) string { return label[len(label)-len("20060102-150405F") : len(label)-1] }

// Finished says whether a backup in the options' repository has its manifest, which is written last and removed first.
func (o Options) Finished(ctx context.Context, stanza, label string) (bool, error) {
	out, err := o.Run(ctx, "repo-ls", `--filter=^backup\.manifest$`, path.Join("backup", stanza, label))
	return strings.TrimSpace(string(out)) != "", err
}

// Unlisted returns a finished backup that a repository has, and its list lacks. A paused command can write an old list back.
func (s Stanza) Unlisted(ctx context.Context, stanza string, repo int) (string, error) {
	o := s.In(repo)
	out, err := o.Run(ctx, "repo-ls", "--filter=^"+strings.NewReplacer(`\d`, "[0-9]", "?:", "").Replace(labelPattern)+"$", path.Join("backup", stanza))
	for label := range strings.FieldsSeq(string(out)) {
		if !s.Lists(label, repo) {
			if finished, err := o.Finished(ctx, stanza, label); finished || err != nil {
				return label, err
			}
		}
	}
	return "", err
}

// Lists says whether a repository's list has a backup, of any database.
func (s Stanza) Lists(label string, repo int) bool {
	return slices.ContainsFunc(s.Backups, func(b Backup) bool { return b.Label == label && b.Database.Repo == repo })
}

// Relist makes the list of the options' repository anew from the manifests, and removes nothing. It takes any finished backup.
func (o Options) Relist(ctx context.Context, label string) error {
	_, err := o.runUnlocked(ctx, "annotate", "--set="+label, "--annotation=cleave=") // which takes away an annotation that none has
	return err
}
