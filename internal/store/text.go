package store

// TextSQL returns the database's config.Text, in JSON. The catalog's columns differ between versions.
const TextSQL = `
	SELECT json_build_object('Locale', datcollate, 'Encoding', pg_encoding_to_char(encoding), 'CType', nullif(datctype, datcollate),
		CASE datlocprovider WHEN 'b' THEN 'BuiltinLocale' ELSE 'ICULocale' END, coalesce(j ->> 'datlocale', j ->> 'daticulocale'),
		'ICURules', j ->> 'daticurules')
	FROM pg_database d, to_jsonb(d) j WHERE datname = current_database()`

// Database is the name of the store's database.
func (s *Store) Database() string { return s.nodes.all()[0].ConnConfig.Database }
