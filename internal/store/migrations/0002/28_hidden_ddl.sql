CREATE TABLE cleave.hidden_ddl (
    seq     int   NOT NULL,
    command text  NOT NULL,
    object  text  NOT NULL,
    stack   text  NOT NULL,
    actor   jsonb NOT NULL
);
