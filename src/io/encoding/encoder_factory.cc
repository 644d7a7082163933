#include "encoding/encoder_factory.h"

#include "encoding/h264_encoder.h"
#include "encoding/synthetic_encoder.h"

namespace vmesh::codec {

std::unique_ptr<Encoder> create_encoder(const EncoderParameters& parameters,
                                        std::shared_ptr<TranscodeWorker> worker) {
  return parameters.codec == pb::CODEC_H264 ? create_h264_encoder(parameters, std::move(worker))
                                            : create_synthetic_encoder(parameters);
}

}  // namespace vmesh::codec
