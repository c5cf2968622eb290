// The operations on single objects. They throw Rejection.
#pragma once

#include "authority/editor/fenced_store.h"
#include "protocol/record.pb.h"

namespace nimbara {

void create_object(FencedStore& store, const proto::Operation::Create& create);
void update_object(FencedStore& store, const proto::Operation::Update& update);
void change_login(FencedStore& store, const proto::Operation::ChangeLogin& change);
void record_result(FencedStore& store, const proto::Operation::RecordResult& record);

}  // namespace nimbara
