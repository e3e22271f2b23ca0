package store

// MeaningSettings is an array of the built-in settings that decide what a statement means or answers. Those that only tune a server are
// each server's own. Some versions lack the NewerMeaningSettings.
const (
	MeaningSettings = `'{DateStyle,IntervalStyle,TimeZone,timezone_abbreviations,extra_float_digits,bytea_output,xmlbinary,xmloption,
		lc_messages,lc_monetary,lc_numeric,lc_time,default_text_search_config,search_path,row_security,check_function_bodies,
		default_transaction_isolation,default_transaction_read_only,default_transaction_deferrable,statement_timeout,lock_timeout,
		idle_in_transaction_session_timeout,idle_session_timeout,client_min_messages,array_nulls,backslash_quote,escape_string_warning,
		quote_all_identifiers,standard_conforming_strings,transform_null_equals,lo_compat_privileges,gin_fuzzy_search_limit}'::pg_catalog.text[]`
	NewerMeaningSettings = `'{transaction_timeout,createrole_self_grant,icu_validation_level}'::pg_catalog.text[]`
)
