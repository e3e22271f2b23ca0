CREATE TABLE cleave.xmin_claims (
    relation regclass,
    pair     text,
    use      text NOT NULL,
    PRIMARY KEY (relation, pair)
);
